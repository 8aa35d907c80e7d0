"""An AbortedError with a transaction's id means that it wrote nothing.

Trigger: a Python program calls commit() a second time, as a retry after OutcomeUnknownError or Ctrl-C would.
Expected: the first decision again, as in C++, or an error that is not an AbortedError.
Got: InvalidRequestError, a subclass of AbortedError, with the id of a transaction that has committed.
Control: commit() is called once.
"""

from harness import PromiseBroken, run_case


def check_status(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE payment (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    transaction = client.begin_transaction(timeout=2)
    transaction.execute_sql("INSERT INTO payment VALUES (0, 1)")
    transaction.commit()
    try:
        if not case.is_control:
            transaction.commit()
    except case.firmdb.AbortedError as error:
        raise PromiseBroken(
            f"{type(error).__name__}: {error}, but it is {client.get_outcome(transaction.transaction_id).status}"
        ) from None
    except (case.firmdb.Error, RuntimeError, ValueError):
        pass


run_case(check_status)
