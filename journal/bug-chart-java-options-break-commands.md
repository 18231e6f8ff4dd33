# The chart's `javaOptions` broke every command in a pod, and a numeric namespace broke its manifests.

Found by a model testing the chart. With `-XX:+UseG1GC` or a JMX port, `kubectl exec store-1 -- revmirror status` did not start.

**Cause.** The options were the container's variable `REVMIRROR_JAVA_OPTIONS`, which `kubectl exec` inherits. The namespace was unquoted, so YAML read `123` as a number.

**Fix.** The options are `-J` arguments of the node. The namespace and the release's name are quoted.

**Cost.** A command in a pod no longer inherits `-Xmx` from `javaOptions`.

**Test.** `ChartTemplatesTest`, which reads the templates' text because CI has no Helm.
