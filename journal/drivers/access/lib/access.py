from lib.etcd_client import *
from lib.etcd_tls import *
import collections, http.client
signal.alarm(900)
BASE_PORT = 18100
SMALL_JAVA = [*JAVA, "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
os.environ["REVMIRROR_JAVA_OPTIONS"] = "-Xmx300m -XX:TieredStopAtLevel=1"
get_relay_port = lambda source, target: BASE_PORT + 100 + 10 * source + target


def start_relayed_cluster(node_count, *server_options):
    node_ids = range(1, node_count + 1)
    run_certs_command("create", *["--node", "127.0.0.1"] * node_count)
    os.environ["REVMIRROR_TLS_DIR"] = "certs/admin"
    relay = start_relay()
    for source in [*node_ids, 8]:
        for target in node_ids:
            relay.send_line(f"add {get_relay_port(source, target)} {BASE_PORT + target}")
    hosts = [Host(f"node{node_id}", node_id, BASE_PORT + node_id, {other: BASE_PORT + other if other == node_id else get_relay_port(node_id, other) for other in node_ids},
                  java_options="-Xms128m -Xmx512m -XX:TieredStopAtLevel=1", server_options=("--tls-dir", f"certs/node-{node_id}", *server_options)) for node_id in node_ids]
    format_hosts(hosts)
    start_nodes(hosts)
    wait_for_etcd_ports(hosts)
    compile_java("AccessClient")
    return hosts, relay


def block_links(relay, hosts, source):
    relay.send_line("block " + " ".join(str(get_relay_port(*pair)) for host in hosts if host.node_id != source
                                        for pair in ((source, host.node_id), (host.node_id, source))))


def print_exceptions():
    subprocess.run("grep -hE 'ERROR|IllegalState|NullPointer' *.log | cut -c1-250 | sort | uniq -c | sort -nr | head", shell=True)
