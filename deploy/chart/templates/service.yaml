apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "revmirror.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only by reaching the others.
  publishNotReadyAddresses: true
  selector:
    {{- include "revmirror.nodeLabels" . | nindent 4 }}
  ports:
    - { name: store, port: {{ int .Values.port }} }
    - { name: etcd, port: {{ add .Values.port 10 }} }
    - { name: https, port: {{ add .Values.port 20 }} }
