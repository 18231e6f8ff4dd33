# Build it in an unpacked distribution archive: docker build -f deploy/Dockerfile -t revmirror:0.7.0 .
ARG BASE_IMAGE=eclipse-temurin:25-jdk
FROM ${BASE_IMAGE}

COPY bin /opt/revmirror/bin
COPY conf /opt/revmirror/conf
COPY lib /opt/revmirror/lib
COPY LICENSE /opt/revmirror/
ENV PATH=/opt/revmirror/bin:$PATH

# Trains the AOT cache for this JDK and these jars. It takes a few minutes and about 3 GB of memory.
RUN revmirror archive-classes
RUN install -d -o 10001 -g 10001 /var/lib/revmirror

USER 10001:10001
EXPOSE 7400 7410 7420
ENTRYPOINT ["revmirror"]
