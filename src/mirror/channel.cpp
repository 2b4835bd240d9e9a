#include "mirror/channel.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include "common/base/codec.h"

namespace meshtime::mirror {
namespace {

constexpr timeval kPatience{.tv_sec = 20};
constexpr timeval kPatienceToConnect{.tv_sec = 4};
constexpr int kMostCertificateBytes = 1024;

void set_patience(const Descriptor& socket, const timeval& span) {
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    if (setsockopt(socket.get(), SOL_SOCKET, option, &span, sizeof span) != 0)
      throw_errno("cannot set up a socket");
  }
}

void require_made(bool made) {
  if (!made) throw std::runtime_error("cannot set up TLS");
}

/// OpenSSL 3.0 has no bare keys, so a certificate carries the key. Nothing else in it is read.
std::shared_ptr<SSL_CTX> context_for(const KeyPair& own) {
  const std::shared_ptr<EVP_PKEY> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, own.seed.data(), own.seed.size()),
      EVP_PKEY_free);
  const std::shared_ptr<X509> wrapper(X509_new(), X509_free);
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  require_made(key && wrapper && context && X509_set_pubkey(wrapper.get(), key.get()) == 1 &&
               ASN1_TIME_set(X509_getm_notBefore(wrapper.get()), 0) != nullptr &&
               ASN1_TIME_set(X509_getm_notAfter(wrapper.get()), 0) != nullptr &&
               X509_sign(wrapper.get(), key.get(), nullptr) > 0 &&
               SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) == 1 &&
               SSL_CTX_use_certificate(context.get(), wrapper.get()) == 1 &&
               SSL_CTX_use_PrivateKey(context.get(), key.get()) == 1 &&
               SSL_CTX_set_num_tickets(context.get(), 0) == 1);
  SSL_CTX_set_max_cert_list(context.get(), kMostCertificateBytes);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // This replaces only the check of the chain. The peer must still sign the handshake.
  SSL_CTX_set_cert_verify_callback(
      context.get(), [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  return context;
}

}  // namespace

Channel::Channel(const Descriptor& socket, const KeyPair& key, Role role)
    : link_(SSL_new(context_for(key).get()), SSL_free) {
  set_patience(socket, kPatience);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // So that `await` tells a slow host from one that has gone.
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
  require_made(link_ && SSL_set_fd(link_.get(), socket.get()) == 1);
  ERR_clear_error();
  require([&] { return role == Role::calls ? SSL_connect(link_.get()) : SSL_accept(link_.get()); });
  const EVP_PKEY* theirs = X509_get0_pubkey(SSL_get0_peer_certificate(link_.get()));
  std::size_t size = peer_.size();
  if (theirs == nullptr || EVP_PKEY_get_id(theirs) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(theirs, peer_.data(), &size) != 1)
    throw std::runtime_error("it has no key of a roster's kind");
}

void Channel::require(const std::function<int()>& call) const {
  int result = 0;
  do {
    errno = 0;
    result = call();
  } while (result <= 0 && errno == EINTR);
  if (result > 0) return;
  const int error = SSL_get_error(link_.get(), result);
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  const bool has_ended =
      reason == nullptr || ERR_GET_REASON(ERR_peek_error()) == SSL_R_UNEXPECTED_EOF_WHILE_READING;
  ERR_clear_error();
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE)
    throw std::runtime_error("it has stopped answering");
  throw std::runtime_error(has_ended ? "the connection was closed" : std::string("TLS failed: ") + reason);
}

void Channel::send(ByteView message) {
  Writer out;
  out.reserve(sizeof(std::uint32_t) + message.size());
  out.word(static_cast<std::uint32_t>(message.size()));
  out.raw(message);
  std::size_t sent = 0;
  require([&] { return SSL_write_ex(link_.get(), out.view().data(), out.view().size(), &sent); });
}

Bytes Channel::read(std::size_t size) {
  Bytes bytes(size);
  for (std::size_t at = 0, more = 0; at < size; at += more)
    require([&] { return SSL_read_ex(link_.get(), &bytes[at], size - at, &more); });
  return bytes;
}

bool Channel::await(std::chrono::milliseconds span) const {
  pollfd input{.fd = SSL_get_fd(link_.get()), .events = POLLIN};
  return SSL_has_pending(link_.get()) == 1 || poll(&input, 1, static_cast<int>(span.count())) != 0;
}

Bytes Channel::receive(std::size_t most_bytes) {
  const Bytes head = read(sizeof(std::uint32_t));
  const std::size_t size = Reader(head).word<std::uint32_t>();
  if (size > most_bytes) throw std::runtime_error("it sent too long a message");
  return read(size);
}

Descriptor tcp_socket(const Address& of_family) {
  Descriptor made(socket(of_family.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!made) throw_errno("cannot make a socket for " + of_family.text());
  return made;
}

Descriptor tcp_listener(const Address& local) {
  Descriptor made = tcp_socket(local);
  set_option(made, SOL_SOCKET, SO_REUSEADDR, 1);
  if (local.storage.ss_family == AF_INET6) set_option(made, IPPROTO_IPV6, IPV6_V6ONLY, 1);
  bind_to(made, local);
  if (listen(made.get(), SOMAXCONN) != 0) throw_errno("cannot listen on " + local.text());
  return made;
}

void connect_to(const Descriptor& socket, const Address& remote) {
  set_patience(socket, kPatienceToConnect);
  if (connect(socket.get(), remote.get(), remote.size) == 0) return;
  if (errno == EINPROGRESS) errno = ETIMEDOUT;
  throw_errno("cannot connect");
}

}  // namespace meshtime::mirror
