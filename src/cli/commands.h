// The subcommands of `firmdb`. Each is defined in <name>_command.cpp. A callback reports failure by
// throwing std::exception, which prints its message, or CLI::RuntimeError, which only sets the exit
// code.
#pragma once

#include <CLI/CLI.hpp>

#include <array>

namespace firmdb::cli {

void add_up_command(CLI::App& app);
void add_node_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_sql_command(CLI::App& app);
void add_explain_command(CLI::App& app);
void add_gateway_command(CLI::App& app);
void add_dashboard_command(CLI::App& app);
void add_connect_command(CLI::App& app);
void add_credentials_command(CLI::App& app);
void add_transfer_leadership_command(CLI::App& app);
void add_replica_command(CLI::App& app);
void add_upgrade_command(CLI::App& app);
void add_site_command(CLI::App& app);
void add_catalog_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_check_rules_command(CLI::App& app);

/// In the order of --help.
inline constexpr std::array kCommandFactories = {
    add_up_command,          add_node_command,
    add_status_command,      add_sql_command,
    add_explain_command,     add_gateway_command,
    add_dashboard_command,   add_connect_command,
    add_credentials_command, add_transfer_leadership_command,
    add_replica_command,     add_upgrade_command,
    add_site_command,        add_catalog_command,
    add_backup_command,      add_restore_command,
    add_check_rules_command,
};

}  // namespace firmdb::cli
