# Where the time goes at full size

## Question

On 32 cores, `fleet --mirrors 60` saturates the machine, so its p99 of 1 to 2 s measures the kernel's run queues. The burst also collapses
there, while 40 mirrors' compilers take the nodes' cores. One machine cannot say which of this remains when every process has cores of its own, nor
hold 60 mirrors of 20 million rows (290 GB). So: on separate machines, which resource bounds each phase of the main job, and does the burst still collapse?
