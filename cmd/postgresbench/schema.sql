CREATE TABLE accounts (
    id      text PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0)
) WITH (fillfactor = 70);

-- The idempotency record, and the history of both parties.
CREATE TABLE payments (
    account   text,
    id        text,
    payee     text,
    change    bigint NOT NULL,
    confirmed boolean NOT NULL,
    time      timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (account, id)
);
CREATE INDEX ON payments (payee, time) WHERE payee IS NOT NULL;

-- Adds the_change to an account and subtracts it from the payee, if there is one. A repeated ID returns its first outcome.
CREATE FUNCTION execute_payment(the_account text, the_id text, the_payee text, the_change bigint) RETURNS boolean AS $$
DECLARE
    is_covered boolean;
BEGIN
    -- Rows are locked in ID order, which rules out deadlocks.
    IF the_payee < the_account THEN
        PERFORM FROM accounts WHERE id = the_payee FOR NO KEY UPDATE;
    END IF;
    SELECT balance + the_change >= 0 INTO STRICT is_covered FROM accounts WHERE id = the_account FOR NO KEY UPDATE;
    INSERT INTO payments VALUES (the_account, the_id, the_payee, the_change, is_covered) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN (SELECT confirmed FROM payments WHERE account = the_account AND id = the_id);
    END IF;
    IF is_covered THEN
        UPDATE accounts SET balance = balance + the_change WHERE id = the_account;
        IF the_payee IS NOT NULL THEN
            UPDATE accounts SET balance = balance - the_change WHERE id = the_payee;
        END IF;
    END IF;
    RETURN is_covered;
END
$$ LANGUAGE plpgsql;
