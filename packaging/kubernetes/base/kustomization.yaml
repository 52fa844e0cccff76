# One organization's three nodes. docs/installation.md lists the two secrets that they need.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [configuration.yaml, services.yaml, statefulset.yaml]
images:
  - { name: lace, newName: lace, newTag: 1.0.0 }
