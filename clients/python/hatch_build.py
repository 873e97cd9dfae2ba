"""Generates the messages of `gateway.proto` before each build."""

import subprocess
import sys
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ProtobufHook(BuildHookInterface):  # type: ignore[type-arg]
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        arguments = ["-I../../crates/proto/proto", "--python_out=src", "--pyi_out=src"]
        command = [sys.executable, "-m", "grpc_tools.protoc", *arguments]
        subprocess.run([*command, "walbroker/v1/gateway.proto"], cwd=self.root, check=True)
