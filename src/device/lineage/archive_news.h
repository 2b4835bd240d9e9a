// Passes word that entries are archived from their issuer to all who hold copies, so that those can go too.
#pragma once

#include <list>

#include "device/lineage/pruner.h"
#include "device/lineage/router.h"

namespace meshtime {

class ArchiveNews {
 public:
  static constexpr std::size_t kMaxNotices = 256;

  enum class Kind : std::uint8_t {
    collected,  ///< A collector's acknowledgement: erase them now.
    uplinked,   ///< The gateways' proof: erase them when the space is needed.
  };

  ArchiveNews(Context& context, LogStore& store, Pruner& pruner, HolderTable& holders, Router& router)
      : context_(context), store_(store), pruner_(pruner), holders_(holders), router_(router) {}

  /// Reads what was still to be told when the device last ran.
  void open();
  /// Tells the holders of one of this device's logs, until each has answered.
  void announce(const LogId& log, Seq first, Kind kind, ByteView proof);
  /// A holder's side. It believes nothing but the signatures in the proofs. False if it must be told again.
  bool on_news(ByteView request);

  void on_timer();
  [[nodiscard]] Counter next_timer() const { return due_; }

 private:
  struct Notice {
    LogId log;
    Seq first = 0;
    Kind kind = Kind::collected;
    Bytes proof;
    std::vector<Route> untold;
  };

  void tell(const Route& route);
  void save();

  Context& context_;
  LogStore& store_;
  Pruner& pruner_;
  HolderTable& holders_;
  Router& router_;
  std::list<Notice> notices_;  ///< Oldest first.
  std::vector<Route> telling_;
  Counter due_ = Counter::never();
  Nanos rest_ = 0;
};

}  // namespace meshtime
