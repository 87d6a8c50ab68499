import pytest

from padsum.config.link_table import parse_rate, read_link_rates
from padsum.errors import ConfigError


def read_table(tmp_path, text, hospital_count=None, default_rate=None):
    path = tmp_path / "links.csv"
    path.write_bytes(text.encode())
    return read_link_rates(path, hospital_count, default_rate)


@pytest.mark.parametrize("text", ["10000", "10,000", "1e4", "10 KB/s", "10kB/s", "80 kbit/s", "80 kbps", "0.08 Mb/s"])
def test_rates_take_units(text):
    assert parse_rate(text) == pytest.approx(10_000)


@pytest.mark.parametrize("text", ["", "-5", "nan", "inf", "1e99", "fast", "10 KB/h", "1,5"])
def test_invalid_rate_is_refused(text):
    with pytest.raises(ValueError, match="rate"):
        parse_rate(text)


@pytest.mark.parametrize(
    "text",
    [
        "hospital_a,hospital_b,rate\n0,1,1500.5\n0,2,0\n1,2,2000\n",
        "\ufeffLinks, May\r\n\r\nHospital A;Hospital B;Rate\r\n0;1;1.500,5\r\n;;\r\n2;0;0\r\n1;2;2.000\r\n",
        "Rate (KB/s)\tFrom\tTo\tNote\n1.5005\tHospital-0\t1\n0\t0\t2\tcut\n2\t1\t2\n2\t2\t1\n",
        'site 1,site 2,key rate\n0,1,"1,500.5"\n0,2,0\n1,2,16 kbit/s\n',
    ],
)
def test_spreadsheet_variants_give_the_same_rates(tmp_path, text):
    links = read_table(tmp_path, text)

    assert links.names == ("0", "1", "2")
    assert links.rates.ravel() == pytest.approx([0, 1500.5, 0, 1500.5, 0, 2000, 0, 2000, 0])


def test_omitted_hospitals_and_links_take_the_default_rate(tmp_path):
    links = read_table(tmp_path, "a,b,rate\nNorth,South,5\nnorth,East,7\n", hospital_count=4, default_rate=100)

    assert links.names == ("0", "East", "North", "South")
    assert links.rates[2].tolist() == [100, 7, 0, 5]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("0,1,5\n", "no header row"),
        ("a,b,rate\n", "lists no link"),
        ("a,b,rate\n0,1,5\n0,2,5\n", "omits 1 links, such as 1-2"),
        ("a,b,rate\n0,1,5\n1,0,6\n", "line 3: link 1-0 has another rate on line 2"),
        ("a,b,rate\n0,0,5\n", "line 2: both ends"),
        ("a,b,rate\n0,1,\n", "line 2: expected two hospitals and a rate"),
        ("a,b,rate\n0,1,10,000\n", "line 2: expected two hospitals and a rate"),
        ("a,b,rate\n0,1,-5\n", "line 2: rate '-5'"),
        ("a;b;rate\n0;1;1.500\n", "line 2: rate '1.500' is ambiguous"),
        ("a,b,rate (KB/h)\n0,1,5\n", "the unit of"),
    ],
)
def test_bad_table_is_refused_with_its_cause(tmp_path, text, message):
    with pytest.raises(ConfigError, match=message):
        read_table(tmp_path, text)


@pytest.mark.parametrize("spelling", ["Zürich West.", "Zu\u0308rich West", "ZÜRICH\u00a0 West", "\u200bZürich West"])
def test_spellings_of_one_name_are_one_hospital(tmp_path, spelling):
    links = read_table(tmp_path, f"a,b,rate\nZürich West,Bern,1\n{spelling},Basel,2\n", default_rate=9)

    assert links.names == ("Basel", "Bern", "Zürich West")
    assert links.rates[2].tolist() == [2, 1, 0]


@pytest.mark.parametrize("spelling", ["St Mary's", "St. Marys", "St. Mary\u2019s", "St.Mary's", "St. Márý's"])
def test_similar_names_are_refused_unless_a_row_links_them(tmp_path, spelling):
    text = f"a,b,rate\nSt. Mary's,North,1\n{spelling},South,2\n"

    with pytest.raises(ConfigError, match="differ only in accents, spaces or punctuation"):
        read_table(tmp_path, text, default_rate=9)
    assert len(read_table(tmp_path, f"{text}{spelling},St. Mary's,3\n", default_rate=9).names) == 4


def test_unit_inside_a_header_word_is_read_or_refused(tmp_path):
    assert read_table(tmp_path, "a,b,KeyRateKbps\n0,1,80\n").rates[0, 1] == 10_000
    with pytest.raises(ConfigError, match="the unit of 'KeyRateInKbps'"):
        read_table(tmp_path, "a,b,KeyRateInKbps\n0,1,80\n")
