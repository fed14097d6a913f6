"""Labels through the commands, on running nodes."""

from fedpace.deployment.launcher import LocalCluster
from tests.support.installations import restart_node, run_fedpace
from tests.support.traffic import FAST_SETTINGS, run_json, upload_and_resolve


def test_labels_outlast_changes_a_restart_and_an_import(start_cluster, tmp_path):
    cluster = start_cluster(settings=[*FAST_SETTINGS, "seal_bytes=1024"])
    directory, path = cluster.directory, tmp_path / "meters.csv"
    path.write_text("Meter ID;Region;Street;Firmware\na;North;Elm;1\nb;North;Oak;1\nc;South;;2\n")
    result = run_fedpace(
        "enroll", directory, path, tmp_path / "a.csv", "--labels", "region,firmware"
    )
    assert "could also store: street" in result.stdout
    path.write_text("device_id,firmware\na,2\nc,\n")
    run_fedpace("label", "import", directory, path)
    for _ in range(3):
        upload_and_resolve(cluster.connection, "a")
    run_fedpace("label", "set", directory, "d", "region=[red]West")
    run_fedpace("label", "clear", directory, "b")
    restart_node(cluster, "node1")
    expected = {"firmware=2": 1, "region=[red]west": 1, "region=north": 1, "region=south": 1}
    assert run_json("label", "list", directory) == expected
    assert "region=[red]west" in run_fedpace("label", "list", directory).stdout
    run_fedpace("verify", directory)

    run_fedpace("pause", directory, "--yes")
    run_fedpace("export", directory, tmp_path / "export")
    run_fedpace("import", tmp_path / "export", tmp_path / "new", "--base-port", 0, "--keep-version")
    with LocalCluster(tmp_path / "new") as imported:
        assert run_json("label", "list", imported.directory) == expected
        assert run_json("receipt", imported.directory, "a")["labels"] == [
            "firmware=2",
            "region=north",
        ]


def test_large_import_is_refused_as_a_whole_or_completes(start_cluster, tmp_path):
    """A record has at most 512 distinct changes, so each of these imports takes several."""
    directory, path = start_cluster(settings=FAST_SETTINGS).directory, tmp_path / "labels.csv"

    def import_values(name, prefix, expected_status=0):
        rows = "".join(f"meter-{index},{prefix}{index % 900}\n" for index in range(2700))
        path.write_text(f"device_id,{name}\n{rows}")
        return run_fedpace("label", "import", directory, path, expected_status=expected_status)

    import_values("feeder", "old")
    assert "1,000 distinct labels, but would have 1,800" in import_values("pole", "p", 1).stderr
    assert run_json("label", "list", directory) == {f"feeder=old{i}": 3 for i in range(900)}
    import_values("feeder", "new")
    assert run_json("label", "list", directory) == {f"feeder=new{i}": 3 for i in range(900)}
