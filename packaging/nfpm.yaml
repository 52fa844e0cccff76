# Read by build-deb, which sets the variables and fills dist/staging.
name: lace
version: ${VERSION}
version_schema: none
arch: ${GOARCH}
section: net
maintainer: Salvora Clearing Consortium
description: |
  Shared, tamper-evident record of a consortium's joint decisions
  Each member signs its own chain of blocks and syncs the others' chains with a
  few peers. Only hashes, signatures and credentials leave an organization.
depends:
  - passwd
  - procps # /bin/kill, for systemctl reload
umask: 0o022
contents:
  - { src: dist/staging/lace, dst: /usr/bin/lace }
  - { src: packaging/lace.service, dst: /lib/systemd/system/lace.service }
  - { src: packaging/alerts.yml, dst: /usr/share/lace/alerts.yml }
  - { src: packaging/dashboard.json, dst: /usr/share/lace/dashboard.json }
  - { src: dist/staging/bash, dst: /usr/share/bash-completion/completions/lace }
  - { src: dist/staging/zsh, dst: /usr/share/zsh/vendor-completions/_lace }
  - { src: dist/staging/fish, dst: /usr/share/fish/vendor_completions.d/lace.fish }
  - { src: api/lacev1/*.proto, dst: /usr/share/lace/proto/lacev1/ }
  - { src: verifier/*.py, dst: /usr/share/lace/verifier/ }
  - { src: dist/staging/notices, dst: /usr/share/doc/lace/THIRD_PARTY_NOTICES }
  - { src: dist/staging/manual, dst: /usr/share/doc/lace, type: tree }
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm
