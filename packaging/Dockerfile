# From the repository's root: docker build --file packaging/Dockerfile --build-arg VERSION=1.0.0 --tag lace:1.0.0 .
FROM golang:1.26.8 AS build
ARG VERSION
WORKDIR /source
COPY . .
RUN packaging/build-image-root /image

FROM scratch
COPY --from=build /image /
USER 65532:65532
EXPOSE 7400 7401 7402 7403
ENTRYPOINT ["/usr/bin/lace"]
