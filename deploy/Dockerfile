# One image for every role. From the repository's root: docker build --file deploy/Dockerfile --tag padsum .
FROM python:3.13-slim-trixie AS build
WORKDIR /source
COPY pyproject.toml requirements.lock README.md ./
COPY src src
# Such as "[dicom,onnx]".
ARG EXTRAS=""
RUN python -m venv /opt/padsum \
    && /opt/padsum/bin/pip install --no-cache-dir --constraint requirements.lock ".${EXTRAS}"

FROM python:3.13-slim-trixie
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --no-log-init padsum \
    && install -d -o padsum -g padsum -m 700 /var/lib/padsum
COPY --from=build /opt/padsum /opt/padsum
ENV PATH=/opt/padsum/bin:$PATH
USER 10001:10001
WORKDIR /var/lib/padsum
ENTRYPOINT ["padsum"]
CMD ["--help"]
