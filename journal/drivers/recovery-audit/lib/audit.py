"""Starts recording clients, and checks their records against the final rows and the resolution of their ids."""
from lib.scenario import *
import random, collections
from pathlib import Path
compile_java("RecordingClient")
START_TIME = time.monotonic()
violations = []


def log_step(*fields):
    print(f"[{time.monotonic() - START_TIME:5.1f}]", *(str(field)[:420] for field in fields))


def report_violation(*fields):
    violations.append(fields)
    if len(violations) < 15:
        log_step("VIOLATION", *fields)


class Recorder(LineProcess):
    def __init__(self, name, kind, hosts, writer_count, *cache_directory):
        self.name = name
        super().__init__([*JAVA, "RecordingClient", name, kind, join_endpoints(hosts), writer_count, *cache_directory])

    def list_events(self, kind):
        lines = Path(self.name + ".record").read_text().split("\n")[:-1]
        return [fields[2:] for fields in (line.split("\t") for line in lines) if fields[1] == kind]


def start_recorders(hosts, prefix=""):
    recorders = [Recorder(prefix + "mirror", "mirror", hosts, 2), Recorder(prefix + "direct", "direct", hosts, 2),
                 Recorder(prefix + "reader", "mirror", hosts, 0, prefix + "cache")]
    for recorder in recorders:
        assert poll_until(lambda: recorder.send_line("get") == "OK", 30)
    return recorders


def cut_power(hosts):
    for host in hosts:
        if host.is_running():
            host.process.kill()
    for host in hosts:
        host.process.wait()
        host.delete_marker()


def roll_back_directory(directory, image):
    """Overwrites the files in place, so that they keep their inodes, as after the rollback of a volume."""
    for path in sorted(Path(directory).rglob("*"), reverse=True):
        if not Path(image, path.relative_to(directory)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    subprocess.run(["cp", "-a", "--sparse=always", image + "/.", directory], check=True)


def save_image(host):
    host.process.send_signal(signal.SIGSTOP)
    copy_directory(host.data_directory, host.name + ".image")
    host.process.send_signal(signal.SIGCONT)


def build_recover_arguments(absent_hosts):
    return ["recover", "--yes"] + (["--absent", ",".join(str(host.node_id) for host in absent_hosts)] if absent_hosts else [])


def run_recover(hosts, absent_hosts):
    result = run_cli(hosts, *build_recover_arguments(absent_hosts))
    log_step("recover:", {key: len(value) if key == "tail_keys" else value for key, value in result.items()})
    return result


def check_records(hosts, recorders, may_lose, is_compacted=False):
    for recorder in recorders:
        poll_until(lambda: recorder.send_line("get").split()[0] in ("OK", "HISTORY_MISMATCH"), 20)
    time.sleep(1)
    states = {}
    for recorder in recorders:
        recorder.send_line("stop")
        poll_until(lambda: recorder.send_line("get") == "OK", 2)
        states[recorder] = recorder.send_line("get"), recorder.send_line("put")
    auditor = Recorder(f"auditor{len(child_processes)}", "direct", hosts, 0)
    assert poll_until(lambda: auditor.send_line("dump") == "OK", 20), auditor.send_line("dump")
    rows = {key: int(revision) for key, revision in auditor.list_events("row")}
    keys_by_revision, revisions_by_key, keys_by_id = {}, {}, {}
    for recorder in recorders:
        for key, revision, _ in recorder.list_events("saved"):
            keys_by_revision.setdefault(revision, key)
    for recorder in recorders:
        saved = recorder.list_events("saved")
        seen = [event[:2] for event in saved + recorder.list_events("read") + recorder.list_events("event")]
        for key, revision in seen:
            if keys_by_revision.get(revision, key) != key:
                report_violation("revision reused", revision, key, keys_by_revision[revision])
        sequences = {}
        for key, _, _ in recorder.list_events("read"):
            writer, sequence = key.split("/")
            if int(sequence) < sequences.get(writer, 0):
                report_violation(recorder.name, "read", key, "after", sequences[writer])
            sequences[writer] = int(sequence)
        lost_keys = {key for key, _ in seen} - rows.keys()
        if lost_keys and not may_lose:
            report_violation(recorder.name, "saw lost commits", sorted(lost_keys)[:5])
        expected = "HISTORY_MISMATCH" if lost_keys else "OK"
        if any(state.split()[0] != expected for state in states[recorder]):
            report_violation(recorder.name, "expected", expected, "got", states[recorder])
        if not lost_keys and states[recorder][0] == "OK":
            recorder.send_line("dump")
            if {key: int(revision) for key, revision in recorder.list_events("row")} != rows:
                report_violation(recorder.name, "has other rows than the store")
            if "HISTORY_MISMATCH" in Path(recorder.name + ".record").read_text():
                report_violation(recorder.name, "got a transient HISTORY_MISMATCH")
        for key, code, message in recorder.list_events("failed"):
            if code != "OUTCOME_UNKNOWN" and key in rows:
                report_violation(recorder.name, key, "took effect after", code, message)
        revisions_by_key.update({key: int(revision) for key, revision, _ in saved})
        keys_by_id.update({id: key for key, id in recorder.list_events("attempt")})
        log_step(recorder.name, f"saved={len(saved)} lost={len(lost_keys)} reloads={len(recorder.list_events('reload'))}", states[recorder][0][:60],
                 dict(collections.Counter([e[1] for e in recorder.list_events("failed")] + [e[0] for e in recorder.list_events("refused")])))
    saved_ids = {id for recorder in recorders for _, _, id in recorder.list_events("saved")}
    ordinary_ids = sorted(id for id in saved_ids if rows.get(keys_by_id[id]) == revisions_by_key[keys_by_id[id]])
    other_ids = sorted(saved_ids - set(ordinary_ids))
    ids = sorted(keys_by_id.keys() - saved_ids) + random.sample(ordinary_ids, min(60, len(ordinary_ids))) + random.sample(other_ids, min(150, len(other_ids)))
    Path("ids").write_text("".join(id + "\n" for id in ids))
    auditor.send_line("resolve ids")
    outcome_counts, committed_keys = collections.Counter(), set()
    for id, outcome, revision in auditor.list_events("outcome"):
        key = keys_by_id[id]
        outcome_counts[outcome] += 1
        if outcome == "true" and (key not in rows or key in committed_keys or keys_by_revision.get(revision, key) != key
                                  or (id in saved_ids and int(revision) != revisions_by_key[key])):
            report_violation("id resolves as committed", id, key, revision, rows.get(key))
        if outcome == "false" and key in rows and (id in saved_ids or list(keys_by_id.values()).count(key) == 1):
            report_violation("id resolves as not committed", id, key)
        if outcome not in ("true", "false") and not may_lose and not is_compacted:
            report_violation("id does not resolve", id, key, outcome)
        if outcome == "true":
            committed_keys.add(key)
    log_step(f"rows={len(rows)} outcomes={dict(outcome_counts)}")
    auditor.process.kill()


def finish_audit():
    report_finding(not violations, f"{len(violations)} violations")
