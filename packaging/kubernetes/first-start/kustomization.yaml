# Apply this once, and roll out ../base as soon as the pods are ready. If it stayed, three lost volumes would look like
# a first start. A pod that restarts in between stays in its init container, which refuses a volume with data.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../base]
patches:
  - path: bootstrap.yaml
replacements:
  - source: { kind: StatefulSet, fieldPath: spec.template.spec.containers.0.image }
    targets:
      - { select: { kind: StatefulSet }, fieldPaths: [spec.template.spec.initContainers.0.image] }
