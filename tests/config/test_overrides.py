import pytest

from padsum.config.toml import parse_overrides
from padsum.errors import ConfigError


@pytest.mark.parametrize("key", ["trainer_options.value", "job.trainer_options.value"])
@pytest.mark.parametrize("text", ["False", "TRUE", ".01", "1.", "-.5e-3", "None"])
def test_misspelled_boolean_or_number_is_no_text_for_a_plugin(key, text):
    with pytest.raises(ConfigError, match=f"{key}={text}: write true, false or a number"):
        parse_overrides([f"{key}={text}"])


def test_other_texts_need_no_quotes():
    assignments = ["name=False", 'trainer_options.a="False"', "trainer_options.b=none", "trainer_options.c=007"]
    assert parse_overrides(assignments) == {"name": "False", "trainer_options": {"a": "False", "b": "none", "c": "007"}}
