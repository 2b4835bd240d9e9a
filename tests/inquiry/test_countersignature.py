"""The forms in which time-stamping authorities answer, checked years after their certificates ran out."""

import base64
import re
import shutil
import subprocess
from pathlib import Path

from case import HERE, check_bundle
from mine import FolderTest, ask, text

CONFIG = """
[ca]
default_ca = own
[own]
database = index
new_certs_dir = .
rand_serial = yes
unique_subject = no
default_md = sha256
policy = any
[any]
commonName = supplied
[issuer]
basicConstraints = critical,CA:true
[stamper]
extendedKeyUsage = critical,timeStamping
subjectKeyIdentifier = hash
[server]
extendedKeyUsage = serverAuth
"""


def der(tag: int, body: bytes) -> bytes:
    size = len(body).to_bytes(1 + (len(body) > 255), "big")
    return bytes([tag, 0x80 + len(size)] if len(body) > 127 else [tag]) + size + body


def granted(token: bytes, status: bytes = b"\0") -> bytes:
    return der(0x30, der(0x30, der(2, status)) + token)


class Countersignature(FolderTest):
    root: str

    @classmethod
    def openssl(cls, words: str) -> None:
        subprocess.run(["openssl", *words.split()], cwd=cls.folder, check=True, capture_output=True)

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        shutil.unpack_archive(HERE / "version-0.1.tar.xz", cls.folder)
        cls.root = ask("seal", cls.folder / "archive")["root"]
        (cls.folder / "config").write_text(CONFIG)
        (cls.folder / "index").touch()
        for name, issuer, use in (("top", "", "issuer"), ("middle", "top", "issuer"), ("tsa", "middle", "stamper"),
                                  ("web", "middle", "server")):
            signer = f"-cert {issuer}.pem -keyfile {issuer}.key" if issuer else f"-selfsign -keyfile {name}.key"
            cls.openssl(f"req -new -newkey rsa:2048 -nodes -keyout {name}.key -subj /CN={name} -out request")
            cls.openssl(f"ca -batch -notext -config config {signer} -extensions {use} -startdate 20200101000000Z "
                        f"-enddate 20210101000000Z -in request -out {name}.pem")
        cls.openssl("x509 -in top.pem -outform DER -out top.der")

    def token(self, options: str = "-certfile middle.pem", time: str = "20200607080910.25Z", by: str = "tsa") -> bytes:
        imprint = der(0x30, bytes.fromhex("06096086480165030402010500")) + der(4, bytes.fromhex(self.root))
        (self.folder / "info").write_bytes(der(0x30, b"".join([
            der(2, b"\1"), der(6, b"\x2a\3"), der(0x30, imprint), der(2, b"\7"), der(0x18, time.encode()),
            der(0x30, der(2, b"\1") + der(0x80, b"\x32"))])))
        self.openssl("cms -sign -binary -nodetach -cades -econtent_type id-smime-ct-TSTInfo -in info -outform DER "
                     f"-out token -signer {by}.pem -inkey {by}.key {options}")
        return (self.folder / "token").read_bytes()

    def offer(self, reply: bytes, trusted: str = "top.pem", code: int = 0) -> str:
        (self.folder / "archive/seals" / self.root / "manifest.tsr").unlink(missing_ok=True)
        (self.folder / "reply").write_bytes(reply)
        return text("seal", self.folder / "archive", "--reply", self.folder / "reply", "--ca", self.folder / trusted,
                    code=code)

    def bundle(self, name: str) -> Path:
        text("bundle", self.folder / "archive", "--to", "2027-01-15T07:59:45Z", "--out", self.folder / name)
        self.assertEqual(check_bundle(self.folder / name), (0, "VERIFIED"))
        return self.folder / name

    def test_each_form_is_taken_and_reaches_the_second_verifier(self) -> None:
        forms = {"a bare token": (self.token(), "top.der"),
                 "base64": (base64.encodebytes(granted(self.token())), "top.pem"),
                 "granted with changes": (granted(self.token(), b"\1"), "middle.pem"),
                 "RSA-PSS": (granted(self.token("-keyopt rsa_padding_mode:pss -md sha384")), "middle.pem"),
                 "a signer named by its key": (granted(self.token("-keyid")), "middle.pem"),
                 "lengths left open": (self.token("-stream"), "middle.pem"),
                 "no certificates": (granted(self.token("-nocerts")), "tsa.pem")}
        for name, form in forms.items():
            with self.subTest(name):
                self.assertIn("2020-06-07T08:09:10.25Z +- 1.050000 s", self.offer(*form))
                self.bundle(name)

    def test_the_certificate_must_have_been_good_at_the_time(self) -> None:
        self.assertIn("expired", self.offer(granted(self.token(time="20210607080910Z")), code=1))
        self.assertIn("purpose", self.offer(granted(self.token(by="web")), code=1))
        self.assertIn("does not verify", self.offer(granted(self.token().replace(b"0607", b"0507")), code=1))
        self.assertIn("refused", self.offer(granted(b"", b"\2"), code=1))

    def test_a_revocation_list_beside_the_certificates_is_obeyed(self) -> None:
        index = (self.folder / "index").read_text()
        for name, issuer, reason, code in (("tsa", "middle", "-crl_reason keyCompromise", 1), ("tsa", "middle", "", 1),
                                           ("middle", "top", "-crl_reason CACompromise", 1), ("web", "middle", "", 0),
                                           ("tsa", "middle", "-crl_reason superseded", 0)):
            with self.subTest(name=name, reason=reason):
                authority = f"ca -config config -cert {issuer}.pem -keyfile {issuer}.key"
                self.openssl(f"{authority} -revoke {name}.pem {reason}")
                self.openssl(f"{authority} -gencrl -crldays 1 -out list.pem")
                (self.folder / "index").write_text(index)
                both = (self.folder / "top.pem").read_text() + (self.folder / "list.pem").read_text()
                (self.folder / "both.pem").write_text(both)
                self.assertEqual("revoked" in self.offer(granted(self.token()), "both.pem", code), code == 1)
        (self.folder / "both.pem").write_text(both[:-100])
        self.assertIn("damaged", self.offer(granted(self.token()), "both.pem", 2))

    def test_a_flipped_bit_is_a_fault_which_a_sound_copy_or_the_reply_mends(self) -> None:
        sound, reply = self.folder / "archive", granted(self.token())
        self.offer(reply)
        for at in range(len(reply) - 5, 0, -len(reply) // 8):
            with self.subTest(at):
                damaged, taker = self.folder / f"damaged{at}", self.folder / f"taker{at}"
                kept = shutil.copytree(sound, damaged) / "seals" / self.root / "manifest.tsr"
                kept.write_bytes(reply[:at] + bytes([reply[at] ^ 1]) + reply[at + 1:])
                if at == len(reply) - 5:
                    kept.with_suffix(".tsr.sha256").unlink()  # As in a seal of version 0.3.
                text("collect", taker, damaged)
                self.assertIn("countersignature is damaged", text("audit", taker, code=1))
                text("collect", taker, sound)
                text("collect", taker, damaged)
                text("seal", damaged, "--reply", self.folder / "reply", "--ca", self.folder / "top.pem")
                self.assertEqual({kept.read_bytes(), (taker / kept.relative_to(damaged)).read_bytes()}, {reply})

    def test_the_covers_command_accepts_it_and_its_date_cannot_be_changed(self) -> None:
        self.offer(granted(self.token()))
        bundle = self.bundle("covered")
        command = re.findall(r"<pre>(openssl ts -verify[^<]*)", (bundle / "README.html").read_text())[0]
        subprocess.run(command.replace("CERTIFICATE", "../top.pem").split(), cwd=bundle, check=True,
                       capture_output=True)
        for file in (bundle / name for name in ("README.html", "timeline.html", "audit.txt")):
            file.write_text(file.read_text().replace("dated 2020", "dated 2019"))
        self.assertRegex(check_bundle(bundle)[1], "^NOT VERIFIED: .*dated 2020-06-07")
