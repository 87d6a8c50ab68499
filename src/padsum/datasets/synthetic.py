"""Synthetic chest images for the demo and for tests. They are drawings without any medical meaning."""

import csv
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from padsum.datasets.source import NIH_LABEL_NAMES
from padsum.errors import ConfigError

IMAGE_SIZE: Final = 96
DEFAULT_IMAGE_COUNT: Final = 6000
_Y, _X = np.mgrid[-1 : 1 : IMAGE_SIZE * 1j, -1 : 1 : IMAGE_SIZE * 1j].astype(np.float32)


def get_synthetic_label_names(label_count: int) -> tuple[str, ...]:
    if not 1 <= label_count <= len(NIH_LABEL_NAMES):
        raise ConfigError(f"label_count={label_count} must be in [1, {len(NIH_LABEL_NAMES)}]")
    return ("pneumonia",) if label_count == 1 else NIH_LABEL_NAMES[:label_count]


def draw_examples(
    image_count: int, label_count: int = 1, seed: int = 0
) -> Iterator[tuple[NDArray[np.uint8], NDArray[np.int8]]]:
    """Yield (image, labels). Each label is an opacity of random strength in its own zone of the lungs."""
    get_synthetic_label_names(label_count)
    generator = np.random.default_rng(seed)
    prevalences = np.geomspace(0.4, 0.1, label_count)
    for _ in range(image_count):
        labels = (generator.random(label_count) < prevalences).astype(np.int8)
        yield _draw_chest(generator, labels), labels


def draw_attributes(image_count: int, seed: int) -> dict[str, NDArray[Any]]:
    """Return a sex, age and view per image. They are independent of the images."""
    generator = np.random.default_rng([seed, 1])
    return {
        "sex": generator.choice(["F", "M"], image_count),
        "age": generator.integers(1, 90, image_count),
        "view": generator.choice(["PA", "AP"], image_count),
    }


def write_synthetic_archive(
    path: Path, image_count: int = DEFAULT_IMAGE_COUNT, label_count: int = 1, seed: int = 0
) -> None:
    """Write an `.npz` file that `import_dataset` takes."""
    images = np.empty((image_count, IMAGE_SIZE, IMAGE_SIZE), np.uint8)
    labels = np.empty((image_count, label_count), np.int8)
    for index, (image, image_labels) in enumerate(draw_examples(image_count, label_count, seed)):
        images[index], labels[index] = image, image_labels
    with path.open("wb") as file:
        np.savez(
            file,
            images=images,
            labels=labels,
            label_names=get_synthetic_label_names(label_count),
            patient_ids=np.arange(image_count),
        )


def write_synthetic_directory(
    directory: Path, image_count: int, label_count: int, seed: int, report_progress: Callable[[int, int], None]
) -> None:
    """Write PNG files and `labels.csv` to `directory`, which must be new or empty."""
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise ConfigError(f"output_directory={directory} is not empty")
    with (directory / "labels.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        attributes = draw_attributes(image_count, seed)
        writer.writerow(["filename", "patient_id", *attributes, *get_synthetic_label_names(label_count)])
        for index, (image, labels) in enumerate(draw_examples(image_count, label_count, seed)):
            name = f"synthetic-{index:06d}.png"
            Image.fromarray(image).save(directory / name, compress_level=1)
            writer.writerow([name, index, *(values[index] for values in attributes.values()), *labels])
            report_progress(index + 1, image_count)


def _draw_chest(generator: np.random.Generator, labels: NDArray[np.int8]) -> NDArray[np.uint8]:
    uniform = generator.uniform
    scale, tilt = uniform(0.93, 1.07), uniform(-0.06, 0.06)
    x = (_X + tilt * _Y + uniform(-0.05, 0.05)) * scale
    y = (_Y - tilt * _X + uniform(-0.05, 0.05)) * scale
    side_x = np.abs(x)

    def draw_ellipse(
        offset_x: NDArray[np.float32], offset_y: NDArray[np.float32], width: float, height: float
    ) -> NDArray[np.float32]:
        mask: NDArray[np.float32] = np.clip(2.5 - 2.5 * ((offset_x / width) ** 2 + (offset_y / height) ** 2), 0, 1)
        return mask

    lungs = draw_ellipse(side_x - 0.42, y + 0.05, uniform(0.33, 0.39), uniform(0.72, 0.82))
    lungs *= 1 - draw_ellipse(x - 0.1, y - 0.35, uniform(0.25, 0.33), 0.35)
    ribs = np.sin(uniform(24, 28) * (y - 0.45 * (side_x - 0.35) ** 2) + uniform(0, 2 * np.pi))
    spine = np.exp(-((x / 0.08) ** 2)) * (0.15 + 0.03 * np.sin(40 * y))
    image = 0.7 * draw_ellipse(x, y, 1.1, 1.9) + spine + lungs * (uniform(0.03, 0.06) * ribs - uniform(0.38, 0.5))
    row_count = (len(labels) + 1) // 2
    for index in np.flatnonzero(labels).tolist():
        row_index, is_left = divmod(index, 2)
        center_x = (0.48 if is_left else -0.48) + uniform(-0.05, 0.05)
        center_y = 1.2 * (row_index + 0.5) / row_count - 0.65 + uniform(-0.15, 0.15) / row_count
        opacity = draw_ellipse(x - center_x, y - center_y, 0.24, max(0.12, 0.3 / row_count))
        mottling = np.sin(uniform(30, 45) * x + uniform(0, 2 * np.pi)) * np.sin(uniform(30, 45) * y)
        image += opacity * uniform(0, 0.18) * (1 + 0.6 * mottling)
    image += uniform(0.01, 0.03) * generator.standard_normal(image.shape, np.float32)
    pixels: NDArray[np.uint8] = (255 * np.clip(image, 0, 1) ** uniform(0.8, 1.25)).astype(np.uint8)
    return pixels
