"""The files of `deploy/monitoring`, with a real Prometheus that scrapes a real cluster."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import httpx
import pytest
import yaml

import tideline
from support import ROOT, eventually

MONITORING = ROOT / "deploy/monitoring"
ALERTS = yaml.safe_load((MONITORING / "alerts.yml").read_text())["groups"][0]["rules"]
PANELS = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
PLOTS = [target["expr"].replace("$__rate_interval", "1m") for it in PANELS for target in it["targets"]]


@pytest.fixture
def ask(cluster):
    """Evaluates a query. Of the configuration, only the hosts and the interval are changed."""
    config = yaml.safe_load((MONITORING / "prometheus.yml").read_text())
    config["global"]["scrape_interval"] = "1s"
    config["scrape_configs"][0]["static_configs"][0]["targets"] = [it.split("//")[1] for it in cluster.urls]
    Path("prometheus.yml").write_text(yaml.dump(config))
    for file in (MONITORING / "alerts.yml", cluster.folder / "monitor.key", cluster.ca):
        shutil.copy(file, ".")
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", "--web.listen-address=127.0.0.1:0"]
    with open("log", "w") as log, subprocess.Popen(["prometheus", *flags], stderr=log) as prometheus:
        try:
            eventually("Prometheus", lambda: "ready to receive" in Path("log").read_text())
            address = eventually(
                "its port", lambda: re.search(r"127\.0\.0\.1:\d{2,}", Path("log").read_text())
            )
            with httpx.Client(base_url=f"http://{address[0]}/api/v1", trust_env=False) as http:
                yield lambda query: http.post("query", data={"query": query}).json()["data"]["result"]
        finally:
            prometheus.kill()


def test_every_plot_shows_something_and_every_alert_reads_series_that_exist(ask, empty):
    def blank_plots():
        empty.write([{"id": "a", "text": "price"}])
        empty.search(text="price")
        with pytest.raises(tideline.NotFound):
            empty.document("b")
        return [plot for plot in PLOTS if not any(series["value"][1] != "NaN" for series in ask(plot))]

    eventually(
        "every plot, or ten scrapes",
        lambda: not blank_plots() or len(ask("count_over_time(up[5m]) > 9")) == 3,
    )
    assert blank_plots() == []
    for alert in ALERTS:
        ask(alert["expr"])
        # No healthy cluster has these errors, so their codes are checked against the client's.
        for codes in re.findall(r'code=~?"(.*?)"', alert["expr"]):
            assert all(
                any(re.fullmatch(it, code) for code in tideline.errors.BY_CODE) for it in codes.split("|")
            )
        rest = re.sub(r',?\s*code=~?".*?"', "", alert["expr"])
        for series in re.findall(r'\b(?:tideline_\w+|up)(?:\{(?:[^"}]|"[^"]*")*\})?', rest):
            assert ask(series), f"{alert['alert']} reads {series}"


def test_each_alert_fires_when_it_should():
    subprocess.run(["promtool", "test", "rules", MONITORING / "alerts.test.yml"], check=True)


def test_each_alert_leads_to_a_heading_of_the_runbook():
    headings = re.findall(r"^## (.*)", (ROOT / "docs/guides/runbook.md").read_text(), re.M)
    assert {it["labels"]["runbook"] for it in ALERTS} <= {it.lower().replace(" ", "-") for it in headings}


def test_the_metrics_follow_the_conventions(cluster, cases):
    page = cluster.http.get(cluster.urls[0] + "/metrics").content
    subprocess.run(["promtool", "check", "metrics"], input=page, check=True)


def test_the_dashboard_counts_every_kind_of_write_and_search():
    patterns = re.findall(r'request_duration_seconds_count{route=~"([^"]*\|[^"]*)"', " ".join(PLOTS))
    of_one = "write load patch purge search searches explain terms".split()
    routes = ["/v1/search", "/v1/rerun", *(f"/v1/collections/{{name}}/{it}" for it in of_one)]
    assert [route for route in routes if not any(re.fullmatch(it, route) for it in patterns)] == []
