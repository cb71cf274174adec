# Nodes read changed tokens from it while they run. It has only their hashes.
apiVersion: v1
kind: ConfigMap
metadata:
  name: tidemark
data:
  cluster.toml: {{ toJson .Values.clusterFile }}
