apiVersion: v2
name: tidemark
description: Tidemark's nodes and gateways. docs/reference/kubernetes.md has the steps.
version: 0.5.0
appVersion: 0.5.0
# For a StatefulSet's first ordinal, and the budget's rule for unready pods.
kubeVersion: ">=1.31.0-0"
