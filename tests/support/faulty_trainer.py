"""A logistic regression plug-in that fails as the file `fault_directory`/HOSPITAL_ID says, if that file exists."""

import ctypes
import os
import signal
import subprocess
from pathlib import Path

import numpy as np


class FaultyTrainer:
    def __init__(self, context):
        self.shape = (context.feature_count, len(context.label_names))
        self.fault_path = Path(context.options["fault_directory"]) / str(context.hospital_id)

    def get_initial_parameters(self):
        return np.zeros(self.shape).ravel()

    def train(self, parameters, examples, seed):
        fault = self.fault_path.read_text() if self.fault_path.exists() else None
        if fault == "hang":
            child = subprocess.Popen(["sleep", "600"])
            self.fault_path.with_suffix(".tmp").write_text(f"{os.getpid()} {child.pid}")
            self.fault_path.with_suffix(".tmp").rename(self.fault_path.with_suffix(".pids"))
            ctypes.PyDLL(None).sleep(600)  # Holds the interpreter lock.
        elif fault == "raise":
            raise RuntimeError("injected failure")
        elif fault == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        elif fault:
            return {"nan": parameters * np.nan, "shape": parameters[1:], "type": {"weights": parameters}}[fault]
        errors = (self.predict(parameters, examples.features) - examples.labels) * (examples.labels >= 0)
        return parameters - 0.05 * (examples.features.T @ errors).ravel() / len(examples)

    def predict(self, parameters, features):
        return 0.5 + 0.5 * np.tanh(features @ parameters.reshape(self.shape) / 2)
