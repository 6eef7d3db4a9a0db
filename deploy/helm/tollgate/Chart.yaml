apiVersion: v2
name: tollgate
description: One region of a Tollgate cluster, with its keepers and its gates
type: application
# `make release` puts the release's name in the place of both.
version: 0.3.0
appVersion: 0.3.0
# A keeper learns its number from the label apps.kubernetes.io/pod-index, which came with 1.28.
kubeVersion: ">=1.28.0-0"
