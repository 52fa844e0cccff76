"""Connects to `lace gateway`, with stubs generated from api/lacev1.

    apt install protobuf-compiler-grpc libprotobuf-dev python3-grpcio python3-protobuf
    protoc -I api --python_out=STUBS --grpc_python_out=STUBS \\
        --plugin=protoc-gen-grpc_python=/usr/bin/grpc_python_plugin api/lacev1/*.proto
    lace gateway --profile profile.toml --listen 127.0.0.1:7410 &

The gateway fails over, repeats calls and resumes watches, so the examples have no code for that.
"""

from pathlib import Path
from typing import Any

import grpc
from lacev1.service_pb2_grpc import LaceServiceStub


def connect_gateway(address: str, token_path: str) -> Any:
    """Return a stub for the gateway at a loopback address, which sends the token in token_path."""
    credentials = grpc.composite_channel_credentials(
        grpc.local_channel_credentials(), grpc.access_token_call_credentials(Path(token_path).read_text().strip())
    )
    return LaceServiceStub(grpc.secure_channel(address, credentials))
