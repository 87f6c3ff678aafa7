"""A hold on a scope that was typed wrongly is refused, since it would protect nothing."""

import pytest

import tideline
from test_purge_of_a_scope import Firm


@pytest.fixture
def firm(cluster):
    firm = Firm(cluster)
    firm.add("acme", "a")
    firm.add("Bolt ", "b")
    return firm


@pytest.mark.parametrize("scope", ["Acme", "ACME", " acme", "acme ", "bolt", "Bolt"])
def test_every_client_is_refused_another_spelling_of_a_scope(firm, scope):
    with pytest.raises(tideline.InvalidRequest, match="did you mean"):
        firm.api.place_hold("case", scope=scope)
    assert firm.api.describe()["holds"] == []


@pytest.mark.parametrize("scope", ["Acme", "amce", "acme-2"])
def test_the_command_line_refuses_any_empty_scope(cluster, firm, scope):
    assert "no document" in cluster.refuse("hold", firm.name, "case", "--scope", scope)
    assert firm.api.describe()["holds"] == []


def test_a_hold_may_come_before_its_matter_and_cover_deleted_documents(cluster, firm):
    firm.api.place_hold("first", scope="crane")
    cluster.run("hold", firm.name, "second", "--scope", "delta", "--allow-absent-values")
    firm.api.write(delete=["a"])
    firm.api.place_hold("third", scope="acme")
    firm.add("Crane", "c")
    firm.api.place_hold("first", scope="crane")
    assert firm.api.describe()["hold_scopes"] == {"first": "crane", "second": "delta", "third": "acme"}


def test_a_closed_matter_takes_holds_only_on_its_own_scopes(cluster, firm):
    cluster.run("collection", "close", firm.name, "--archive", "archive")
    assert "no document" in cluster.refuse("hold", firm.name, "case", "--scope", "amce")
    cluster.run("hold", firm.name, "case", "--scope", "acme")
    assert firm.api.describe()["hold_scopes"] == {"case": "acme"}
