import fcntl, os, struct
from pathlib import Path
from harness import run_required, start_process
from lib_voters import IFF_NO_PI, IFF_TUN, TUNSETIFF


def delay_packets_to(members, delay_ms):
    """Like the function of lib_voters, with a Go program that sustains the packet rate of five voters."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
    for setting, value in (("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)):
        for interface in ("all", "delay"):
            Path(f"/proc/sys/net/ipv4/conf/{interface}/{setting}").write_text(str(value))
    run_required("ip", "link", "set", "delay", "up", "mtu", "65000", "txqueuelen", "10000")
    start_process("delay.log", "bin/delay_packets", f"{delay_ms}ms", stdin=device)
    run_required("ip", "rule", "add", "pref", "20", "lookup", "local")
    run_required("ip", "rule", "del", "pref", "0")
    run_required("ip", "route", "add", "default", "dev", "delay", "src", "127.0.0.1", "table", "100")
    for member in members:
        run_required("ip", "rule", "add", "pref", "10", "iif", "lo", "to", member.ip, "lookup", "100")
