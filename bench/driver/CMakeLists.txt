firmdb_add_library(driver firmdb_client firmdb_launcher firmdb_net firmdb_schema firmdb_score
                   firmdb_server)
