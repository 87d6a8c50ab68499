"""Conversion between TOML files and Structs, with errors that name the key and its value."""

import difflib
import json
import math
import re
import tomllib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w
from msgspec import inspect

from padsum.config.address import Address, parse_address
from padsum.errors import ConfigError, PadsumError
from padsum.storage import convert_read_error

MAX_FILE_SIZE_BYTES = 4 * 1024 * 1024
# The keys inside this table belong to a plug-in, so none of its values is converted to or from an Address.
_FREE_FORM_TABLE_NAME = "trainer_options"
# No type is declared for such a key, so a plug-in would get these as texts, and "False" is true.
_MISSPELLED_VALUE_PATTERN = re.compile(r"true|false|(?-i:None)|[+-]?(\.\d+|\d+\.)(e[+-]?\d+)?", re.IGNORECASE)
_ADDRESS_KEY_PATTERN = re.compile(r"(address|addresses\.\d+)$")
_SITE_PATH_PATTERN = re.compile(r"\.(learning\.data|key_device\.\w+_path|coordinator\.etcd_binary)$")
_KEY_PART_PATTERN = re.compile(r"""(?:^|\.)(?:["']([^"']*)["']|([^.]*))""")
_KEY_PATH_PATTERN = re.compile(r"([^.\[\]]+)|\[(\d+)\]")
_TYPE_DESCRIPTIONS: dict[type, str] = {
    inspect.BoolType: "true or false",
    inspect.IntType: "an integer",
    inspect.FloatType: "a number",
    inspect.StrType: "a string in quotes",
    inspect.CustomType: "a path in quotes",
}

T = TypeVar("T")
Table = dict[str, Any]


def read_table(path: Path) -> Table:
    """Return the top-level table of the TOML file at `path`."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_SIZE_BYTES + 1)
        if len(content) > MAX_FILE_SIZE_BYTES:
            raise ConfigError(f"{path}: the file is larger than {MAX_FILE_SIZE_BYTES} bytes")
        return tomllib.loads(content.decode("utf-8-sig"))
    except OSError as error:
        raise convert_read_error(path, error) from error
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path}: a TOML file must be saved as UTF-8: {error}") from error
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        raise ConfigError(f"{path}: invalid TOML: {error}") from error


def convert_table(table: Mapping[str, Any], struct_type: type[T], source: object, base_directory: Path = Path()) -> T:
    """Validate `table` as a `struct_type`. `source` prefixes errors; relative paths start at `base_directory`."""

    def decode_custom_type(expected_type: type, value: Any) -> Any:
        if isinstance(value, expected_type):
            return value
        if not isinstance(value, str):
            raise TypeError("expected a string")
        if expected_type is Path:
            try:
                return (base_directory / Path(value).expanduser()).absolute()
            except RuntimeError:
                raise ValueError("this machine has no such home directory") from None
        raise NotImplementedError(expected_type)

    try:
        return msgspec.convert(_parse_value(table, ""), struct_type, dec_hook=decode_custom_type, str_keys=True)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{source}: {_describe_error(str(error), table, struct_type)}") from error
    except PadsumError as error:
        raise ConfigError(f"{source}: {error}") from error


def keep_site_paths(value: Any, key_path: str = "") -> Any:
    """Return a table in which `convert_table` leaves the `~` of each path on a node's own machine for that node."""
    if isinstance(value, Mapping):
        return {key: keep_site_paths(item, f"{key_path}.{key}") for key, item in value.items()}
    if isinstance(value, list):
        return [keep_site_paths(item, key_path) for item in value]
    is_site_path = isinstance(value, str) and value.startswith("~") and _SITE_PATH_PATTERN.search(key_path)
    return Path(value) if is_site_path else value


def build_table(struct: object, base_directory: Path | None = None) -> Table:
    """Return `struct` as a TOML table. Paths inside `base_directory` become relative, so a bundle can move."""

    def encode_custom_type(value: Any) -> Any:
        if isinstance(value, Path) and base_directory is not None and value.is_relative_to(base_directory):
            return str(value.relative_to(base_directory))
        if isinstance(value, Path):
            return str(value)
        if isinstance(value, range):
            return list(value)
        if hasattr(value, "tolist"):  # A NumPy number or array.
            return value.tolist()
        raise ConfigError(f"the value {value!r} is a {type(value).__name__}; expected a number, text, list or table")

    table: Table = _convert_for_toml(msgspec.to_builtins(struct, enc_hook=encode_custom_type, str_keys=True))
    return table


def encode_table(table: Mapping[str, Any]) -> bytes:
    return tomli_w.dumps(table).encode()


def merge_tables(base: Mapping[str, Any], overrides: Mapping[str, Any]) -> Table:
    """Return `base` with the keys of `overrides` replaced, recursing into tables."""
    merged = dict(base)
    for key, value in overrides.items():
        both_tables = isinstance(value, Mapping) and isinstance(merged.get(key), Mapping)
        if both_tables and key == _FREE_FORM_TABLE_NAME:
            merged[key] = flatten_table(merged[key]) | flatten_table(value)
        else:
            merged[key] = merge_tables(merged[key], value) if both_tables else value
    return merged


def flatten_table(table: Mapping[str, Any], prefix: str = "") -> Table:
    """Return the values by their dotted key."""
    values = {}
    for key, value in table.items():
        values.update(flatten_table(value, f"{prefix}{key}.") if isinstance(value, dict) else {prefix + key: value})
    return values


def parse_overrides(assignments: Sequence[str]) -> Table:
    """Parse KEY=VALUE strings, with dotted keys, into a table. A value that is not valid TOML is a string."""
    table: Table = {}
    for assignment in assignments:
        key, separator, text = assignment.partition("=")
        if not separator:
            raise ConfigError(f"--set {assignment}: expected KEY=VALUE, such as job.bits=4")
        try:
            value = tomllib.loads(f"value = {text}")["value"]
        except tomllib.TOMLDecodeError:
            value = text.strip()
            if _FREE_FORM_TABLE_NAME in key.split(".") and _MISSPELLED_VALUE_PATTERN.fullmatch(value):
                raise ConfigError(
                    f"--set {assignment}: write true, false or a number such as 0.5, or put a text in double quotes"
                    + "; TOML has no None, so omit the key for its default" * (value == "None")
                ) from None
        for name in reversed([quoted or bare for quoted, bare in _KEY_PART_PATTERN.findall(key.strip())]):
            value = {name: value}
        table = merge_tables(table, value)
    return table


def _convert_for_toml(value: Any) -> Any:
    """Write addresses as "host:port", and omit None, which TOML lacks."""
    if isinstance(value, dict):
        if value.keys() == set(Address.__struct_fields__):
            return str(Address(**value))
        return {
            key: item if key == _FREE_FORM_TABLE_NAME else _convert_for_toml(item)
            for key, item in value.items()
            if item is not None
        }
    if isinstance(value, list | tuple):
        return [_convert_for_toml(item) for item in value]
    return value


def _parse_value(value: Any, key_path: str) -> Any:
    """Parse addresses, and refuse NaN, which passes every range check that is written as a comparison."""
    is_address = _ADDRESS_KEY_PATTERN.search(key_path) and _FREE_FORM_TABLE_NAME not in key_path.split(".")
    if is_address and not isinstance(value, Address):
        try:
            return parse_address(str(value))
        except ValueError as error:
            raise ConfigError(f"{key_path} = {format_value(value)}: {error}") from None
    if isinstance(value, float) and math.isnan(value):
        raise ConfigError(f"{key_path} = nan: expected a number")
    if isinstance(value, Mapping):
        value = flatten_table(value) if key_path.endswith(_FREE_FORM_TABLE_NAME) else value
        return {key: _parse_value(item, f"{key_path}.{key}".removeprefix(".")) for key, item in value.items()}
    if isinstance(value, list):
        return [_parse_value(item, f"{key_path}[{index}]") for index, item in enumerate(value)]
    return value


def format_value(value: Any) -> str:
    return json.dumps(value, default=str, ensure_ascii=False)[:200]


def _find_type(root_type: type, key_path: str) -> inspect.Type | None:
    """Return the declared type of the value at `key_path`, without `| None`."""
    info: inspect.Type | None = inspect.type_info(root_type)
    # msgspec writes the key of a dict as "[...]".
    for name, _ in _KEY_PATH_PATTERN.findall(key_path.replace("[...]", "[0]")):
        if isinstance(info, inspect.StructType):
            info = next((field.type for field in info.fields if field.encode_name == name), None)
        elif isinstance(info, inspect.DictType):
            info = info.value_type
        else:
            info = info.item_type if isinstance(info, inspect.CollectionType) else None
        if isinstance(info, inspect.UnionType):
            types = tuple(item for item in info.types if not isinstance(item, inspect.NoneType))
            info = types[0] if len(types) == 1 else inspect.UnionType(types)
    return info


def _list_keys(root_type: type, key_path: str) -> list[str]:
    info = _find_type(root_type, key_path)
    return [field.encode_name for field in info.fields] if isinstance(info, inspect.StructType) else []


def _describe_type(info: inspect.Type | None) -> str:
    if isinstance(info, inspect.Metadata):
        return _describe_type(info.type)
    if isinstance(info, inspect.LiteralType):
        return " or ".join(map(format_value, info.values))
    if isinstance(info, inspect.UnionType):
        return " or ".join(map(_describe_type, info.types))
    if isinstance(info, inspect.CollectionType):
        return f"a list in brackets, each item {_describe_type(info.item_type)}"
    return _TYPE_DESCRIPTIONS.get(type(info), "a table")


def _explain_unknown_key(name: str, table_path: str, root_type: type) -> str:
    """A line that is appended to a file belongs to the last table, so `name` may be a key of an enclosing one."""
    header_path = table_path
    while header_path:
        parent_path = header_path.rpartition(".")[0]
        if name in _list_keys(root_type, parent_path):
            header = re.sub(r"\[\d+\]", "", header_path)
            header = f"[[{header}]]" if header_path.endswith("]") else f"[{header}]"
            return f"unknown key; move it above the {f'header {header}' if parent_path else 'first header'}"
        header_path = parent_path
    similar_names = difflib.get_close_matches(name.lower(), _list_keys(root_type, table_path), n=1)
    return f"unknown key; did you mean {similar_names[0]}?" if similar_names else "unknown key"


def _explain_reason(reason: str, info: inspect.Type | None) -> str:
    """Replace a reason of msgspec that does not say what to type instead."""
    if isinstance(info, inspect.Metadata) and "regex" in reason and info.extra_json_schema:
        return f"expected {info.extra_json_schema['description']}"
    if reason == "Expected `array`, got `object`":
        return "expected a list; a repeated table takes double brackets, [[NAME]]"
    if info is not None and re.fullmatch(r"Expected `[^`]*`, got `\w+`|Invalid enum value .*", reason):
        return f"expected {_describe_type(info)}"
    return reason


def _describe_error(message: str, table: Mapping[str, Any], struct_type: type) -> str:
    """Rewrite msgspec's "reason - at `$.a.b`" as "a.b = value: reason"."""
    reason, _, location = message.partition(" - at `$")
    key_path = location.removesuffix("`").removeprefix(".")
    if unknown_field := re.fullmatch(r"Object contains unknown field `(.*)`", reason):
        reason = _explain_unknown_key(unknown_field[1], key_path, struct_type)
        key_path = f"{key_path}.{unknown_field[1]}".removeprefix(".")
    else:
        reason = _explain_reason(reason, _find_type(struct_type, key_path))
    if not key_path:
        return reason
    value: Any = table
    try:
        for name, index in _KEY_PATH_PATTERN.findall(key_path):
            value = value[name] if name else value[int(index)]
    except (LookupError, TypeError):
        return f"{key_path}: {reason}"
    if isinstance(value, Mapping):
        return f"{key_path}: {reason}"
    return f"{key_path} = {format_value(value)}: {reason}"
